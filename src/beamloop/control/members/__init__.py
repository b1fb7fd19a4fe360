"""Adding and retiring edge and archive nodes while the cluster runs. journal/membership.md has the reasons."""
