"""What all gateways share: lanes towards the edge nodes, and the frame counter towards the agent.

A source turns its detector's stream into `messages`. A `receiver` carries some of them to a lane, and tells the
`counter` what it has seen. `series` is what all receivers together know, and `serving` joins them up. The sources
are in `adapters.dectris` and `adapters.sls`.
"""
