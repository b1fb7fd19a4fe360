# The redesign of sending

One state for each block, and credit from the node.
