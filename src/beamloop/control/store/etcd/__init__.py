"""The control store on etcd. Only store nodes talk to it, and only through calls that 3.4, 3.5 and 3.6 share."""
