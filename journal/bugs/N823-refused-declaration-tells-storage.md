# N823: a `declare-lost` that was refused still told the storage nodes

Status: fixed

**Found by** a tester (a model), who was asked to break [N656's fix](N656-two-shared-hosts-gone.md).

**Cause and fix.** Any failure was taken for a directory that could not answer. Only exit 4 is now.

**Tests.** `a_declaration_that_is_refused_reaches_no_storage_node`, and `regressions/operator/refused_declare_lost_tells_storage`.
