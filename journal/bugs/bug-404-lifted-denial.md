# Bug 404: lifted denial

Found by an independent model tester (operator). Lifting a denial delivered the denied content.

- Cause: No relay recorded where the denial ended.
- Fix: The newest group becomes `first_allowed`. A failover to another relay soon after the lift may report a gap.
- Test: `denials::lifted_denial_delivers_nothing_before_the_newest_group`.
