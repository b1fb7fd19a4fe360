import pytest

from beamloop.config.cluster import Node
from beamloop.storage.placement import in_order_of_preference


@pytest.mark.parametrize("machines", ["aaaa", "abcd", "aabb", "abab", "aaabbbccc", "aabbc"])
def test_each_node_is_the_first_choice_of_one_other_and_on_another_machine_if_there_is_one(machines):
    nodes = [Node(f"edge{n}", "edge", f"{machine}:{10 + 2 * n}") for n, machine in enumerate(machines)]
    choices = [nodes.index(in_order_of_preference(node, nodes)[0]) for node in nodes]
    assert sorted(choices) == list(range(len(nodes)))
    assert len(set(machines)) == 1 or all(machines[n] != machines[choice] for n, choice in enumerate(choices))


def test_another_rack_comes_before_another_machine_and_that_before_the_same_machine():
    places = [("a", "left"), ("a", "left"), ("b", "left"), ("c", "right")]
    nodes = [
        Node(f"edge{n}", "edge", f"{machine}:{2 * n + 2}", rack=rack)
        for n, (machine, rack) in enumerate(places)
    ]
    assert in_order_of_preference(nodes[0], nodes) == [nodes[3], nodes[2], nodes[1]]
