//! What every node does whatever its role: enrol, keep the map, rotate keys, report.
