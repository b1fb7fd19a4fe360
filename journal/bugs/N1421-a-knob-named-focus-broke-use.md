# N1421: a knob named `focus` broke the page's Use

**State.** Fixed.

**Rank.** 3

**Found by** a model that had not written the code.

**How it showed.** Use filled in the form, and then threw an error.

**Cause.** A form's field hides the form's property of the same name. A knob named `hidden` would have done so too.

**Fix.** The page calls the prototype's methods on that form.

**Test.** `tests/api/test_dashboard_commands.py::test_a_knob_may_have_the_name_of_a_property_of_the_form`, in a real browser, seen to fail without the fix.

**Cost.** None.
