"""The background process's entry point. The ledger can name it without loading the analysis."""

from beamloop.advice.question import Answer, Question


def answer(question: Question) -> Answer:
    """The advice for this sample of hits."""
    from beamloop.advice.analysis import analyse

    return analyse(question)
