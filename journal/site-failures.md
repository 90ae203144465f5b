# A site fails at a goal

Measurements follow.
