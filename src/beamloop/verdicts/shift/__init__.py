"""What spans many epochs: their evidence, what each knob has done, and the best setting."""
