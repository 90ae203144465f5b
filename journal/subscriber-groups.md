# Thousands of subscribers on a thread

Measurements follow.
