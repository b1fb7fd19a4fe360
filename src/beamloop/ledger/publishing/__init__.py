"""What is published: its form in the control store and the log, its warnings, and the rule that it never falls."""
