"""The `metric` role: functions of the scientist's own, averaged for each epoch from the stored records."""
