# A tenth of the events are up to 6 minutes old, so some arrive after they have left the window.
late_event_share: 0.1
max_late_event_age: 6m
