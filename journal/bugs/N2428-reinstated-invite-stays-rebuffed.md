# N2428: reinstating did not bring back somebody who had yet to be admitted

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A worker used their invite, and their row was revoked before the registrar had their request. After `reinstate` they were never enrolled, and each `sync` said that the invite was revoked.

**Cause.** The registrar kept no request that it had turned down, and the worker does not ask again after a refusal.

**Fix.** For each revoked row whose invite is unused, the registrar keeps the first request, and hears it again once the row is reinstated. Having the worker ask again was weighed: it would take up to three days, and never end for a replaced invite.

**Cost.** One row for each such invite. It is in no backup, so a restored registrar has it only if the request is still in its mailbox. Otherwise the worker runs `rejoin`. A thief who tried a revoked invite is enrolled by its reinstatement, as they could have been by trying again.

**Test.** `groups/reinstated_invite_stays_rebuffed`.
