"""Sequences that once failed, each with its seed. Tests replay them, and a share of all seeds varies them."""

REGRESSION_CASES = [
    (
        0,
        "release 6; backup a; down shard-0; release 0; down witnesses; rotate-auditor; backup b; "
        "restore a gate; up; recover; rotate-auditor; restore b gate",
    ),
    (
        0,
        "release 6; propose shard-1; down shard-0; release 0; down witnesses 01; accept; backup a; "
        "down shard-1; up witnesses; wait 2; restore a gate; up; wait 2; release 6",
    ),
    (
        0,
        "release 6; propose shard-1; down shard-0; release 0; backup a; down witnesses 01; accept; "
        "down shard-1; up witnesses; wait 2; restore a gate; up shard-1; wait 2; "
        "recover skip-former-shard",
    ),
    (
        0,
        "release 6; down shard-0 12; release 0; down shard-0 0; restore empty gate; up shard-0 12; wait 2; "
        "recover; up; wait 3; merge; propose shard-1; accept",
    ),
    (
        0,
        "release 6; release 5; release 4; backup a; down shard-0; plan both; clock gate -1; "
        "restore a gate; up; wait 2; recover; budget 1 week",
    ),
    (0, "release 6; down shard-0; release 0; backup a; rotate-replicas 012; restore a gate"),
    (
        0,
        "release 6; propose shard-1; down shard-0; accept; release 5; backup a; down shard-1; release 0; "
        "restore a gate; up shard-1; wait 2; recover; up; restart gate; merge; propose shard-0; "
        "down witnesses 01; accept; down shard-0; up witnesses; wait 2; down shard-1; restore empty gate; "
        "up shard-0; wait 3; recover",
    ),
    (
        0,
        "release 6; backup a; down witnesses 123; rotate-auditor; down witnesses 0; restore a gate; "
        "up witnesses 123; wait 2; recover; cancel; rotate-log",
    ),
    (0, "release 6; backup b0; rotate-replicas 0; restore b0 gate"),
    (0, "pause; restore empty gate witnesses"),
    (0, "backup a; close; restore a gate witnesses shard-0"),
    (0, "release 0; backup a; withdraw 2 0; restore a gate witnesses shard-0"),
    (0, "backup a; down witnesses; rotate-replicas 01; restore a gate; up witnesses; resume"),
    (0, "rotate-auditor; rotate-auditor; restore empty gate witnesses shard-0"),
    (37, "interrupt@10; revoke-releaser; revoke-releaser"),
    (419, "propose shard-1; backup a; down witnesses 123; accept; restore a gate"),
    (304, "propose shard-1; accept; propose shard-0; down witnesses 123; accept; restore empty gate shard-1"),
    (
        2421,
        "backup b0; down witnesses 123; plan tasks; restore b0 gate; up witnesses; down witnesses 0; "
        "down@59 shard-0; plan tasks; release 1",
    ),
    (
        3657,
        "propose shard-1; backup b0; down shard-0 123; release 0; backup b2; restore b0 gate; up shard-0; "
        "down shard-0 0; recover; accept; restore b2 gate",
    ),
    (
        4649,
        "release 6; propose shard-1; down witnesses; accept; down shard-1; up witnesses; wait 1; "
        "restore empty gate; up shard-1; recover skip-former-shard",
    ),
    (
        3501,
        "backup b1; down witnesses 123; withdraw 2 2 all; restore b1 gate; up witnesses; down witnesses 0; "
        "merge; up; withdraw 5 1 all",
    ),
    (
        1209,
        "backup b1; down witnesses; set-witnesses 1 override; backup b2; restore b1 gate; up witnesses; "
        "set-witnesses 0 override; restore b2 gate",
    ),
    (
        3569,
        "down witnesses 123; rotate-replicas 1; restore empty gate; up witnesses; down witnesses 0; "
        "recover; rotate-replicas 1",
    ),
    (5917, "backup b1; pause@6; resume; restore b1 gate"),
    (
        4276,
        "backup a; down shard-0 12; release 6; restore a gate witnesses; up shard-0; down shard-0 0; "
        "release 1; backup b; restore b shard-0",
    ),
    (0, "release 0; backup a; withdraw 2 0; restore a gate witnesses shard-0 owner"),
    (992, "backup a; lifetime-cap 10; down shard-0; restore a gate witnesses owner; resume"),
    (20359, "rotate-auditor; down shard-0; use-revoked"),
    (11186, "down witnesses; backup a; close; resume; restore a gate"),
    (0, "release 0; backup a; down shard-0; pause; destroy-witnesses; restore a gate"),
    (0, "release 0; merge; audit; destroy-witnesses; restore empty model-log"),
    (
        40874,
        "propose shard-1; accept; propose shard-0; down witnesses 0; accept; propose shard-1; backup a; "
        "accept; restore a gate witnesses shard-0",
    ),
    (51135, "deploy format-1; backup a; pause@6; resume; restore a gate"),
    (
        50038,
        "backup a; partition gate shard-0; release 0; restore a witnesses; backup b; release 6; "
        "restore b gate",
    ),
    (60195, "down shard-0; backup a; rotate-replicas 012; restore a gate; destroy-witnesses"),
    (
        60795,
        "backup a; down shard-0; release 0; down witnesses; rotate-auditor; backup b; restore a gate; up; "
        "recover; restore b gate; destroy-witnesses",
    ),
    (60478, "partition gate shard-1; propose shard-1; accept; restore empty gate; destroy-witnesses"),
    (31, "down shard-0; restore empty gate; destroy-witnesses; set-witnesses 1 override"),
    (80318, "backup a; destroy-witnesses@37; revoke-releaser; revoke-owner; revoke-releaser; restore a gate"),
    (
        1105592,
        "deploy format-1; backup b2; down witnesses 123; activate-format; partition gate witnesses; pause; "
        "restore b2 gate; recover; resume",
    ),
    (
        90424,
        "backup b0; release 0; backup b1; down witnesses 123; revoke-owner; restore b0 gate shard-0; up "
        "witnesses; down witnesses 0; recover; restore b1 gate; up witnesses; audit",
    ),
    (
        1100117,
        "backup b1; down witnesses; rotate-owner; backup b2; restore b1 gate; up witnesses; wait 1; "
        "interrupt@27; rotate-owner; restore b2 gate",
    ),
    (
        1100173,
        "backup b1; down witnesses; set-witnesses 0; backup b2; restore b1 gate; up witnesses; "
        "set-witnesses 1 override; set-witnesses 1; restore b2 gate",
    ),
    (
        90599,
        "backup a; down shard-0; release 0; down witnesses; rotate-auditor; backup b; restore a gate; up; "
        "recover; destroy-witnesses; restore b gate owner",
    ),
    (
        201026,
        "deploy own-witness; backup b0; down shard-0; release 0; down witnesses 123; rotate-log; restore b0"
        " gate; up shard-0; up witnesses; down witnesses 0; recover skip-lost-witnesses",
    ),
    (
        1101035,
        "backup a; destroy-witnesses@37; revoke-releaser; set-witnesses 1; revoke-owner; restore a gate",
    ),
    (0, "release 0; backup a; rotate-auditor; withdraw 2 0; restore a gate witnesses shard-0 owner"),
    (1000658, "backup b0; destroy-witnesses; close; close; restore b0 gate"),
    (1106747, "destroy-witnesses; backup b2; revoke-owner; restore b2 owner"),
    (6107098, "release 6; backup b0; destroy-witnesses; restore b0 witnesses; restore empty gate shard-0"),
    (2001240, "backup b0; interrupt@65; set-witnesses 1; restore b0 gate"),
    (
        2003479,
        "deploy format-1; backup b1; down witnesses; set-witnesses 1 override; backup b2; restore b1 gate; "
        "up witnesses; set-witnesses 0 override; restore b2 gate",
    ),
    (1103214, "down witnesses; up@44 witnesses; close; close; restore empty gate witnesses shard-0"),
    (0, "backup a; close; restore a owner; close; restore empty gate witnesses shard-0"),
    (1101671, "deploy delete-retired-keys; backup a; rotate-log; restore a gate witnesses"),
    (
        0,
        "backup a; release 0; release 1; backup b; restore a gate witnesses shard-0; release 3; release 4; "
        "backup c; release 5; restore c gate shard-0; recover; restore b shard-0",
    ),
    (
        0,
        "backup a; release 0; backup b; restore a gate witnesses shard-0; release 3; release 4; release 5; "
        "restore a gate; restore b shard-0",
    ),
    (
        1101852,
        "backup b2; down witnesses 123; release 4; restore b2 gate; wait 1; up witnesses; down witnesses 0; "
        "partition@46 gate witnesses; recover",
    ),
    (
        91540,
        "release 6; backup b0; rotate-owner; down shard-0; plan tasks; rotate-owner; up shard-0; recover; "
        "down shard-0; rotate-owner; restore b0 gate witnesses owner",
    ),
    (0, "backup a; rotate-owner; down shard-0; restore a gate witnesses owner; rotate-owner"),
    (0, "backup a; rotate-auditor; merge; restore a owner gate witnesses shard-0"),
    (
        1106384,
        "backup b0; rotate-owner; backup b1; restore b0 gate witnesses shard-0 owner; rotate-owner; restore"
        " b1 shard-0",
    ),
    (2000772, "down witnesses 123; set-witnesses 1; restart gate reboot"),
    (
        2100691,
        "backup b1; down witnesses; rotate-owner; backup b2; restore b1 gate; up witnesses; rotate-owner; "
        "restore b2 gate; propose shard-1; down witnesses; partition gate shard-0; recover",
    ),
    (
        2101811,
        "deploy format-1; backup a; down shard-0; rotate-log; down witnesses; rotate-log; backup b; restore"
        " a gate; up; recover; destroy-witnesses; restore b gate owner",
    ),
    (
        342,
        "backup b0; rotate-auditor; backup b1; restore b0 witnesses shard-0 owner gate; rotate-owner; "
        "restore b1 witnesses",
    ),
    (
        411,
        "backup b0; down witnesses 01; release 1; set-witnesses 1 override; backup b1; restore b0 gate; up;"
        " recover; restore b1 gate",
    ),
    (
        269,
        "backup b0; rotate-log; backup b1; restore b0 witnesses shard-0 owner gate; revoke-releaser; "
        "withdraw 9 0; restore b1 witnesses",
    ),
    (2200091, "backup a; close; restore a owner; rotate-auditor; restore empty gate witnesses shard-0"),
    (
        2200147,
        "backup a; down shard-0; release 0; down witnesses; rotate-auditor; backup b; restore a gate; up; "
        "recover; destroy-witnesses; restore b gate owner",
    ),
    (
        753,
        "backup b0; rotate-owner; backup b1; restore b0 witnesses shard-0 owner gate; rotate-auditor; "
        "restore b1 owner",
    ),
    (2030, "rotate-owner; restore empty gate witnesses shard-0; clock gate -1; recover"),
    (
        2300419,
        "backup a; rotate-replicas 012; down shard-0; restore a gate witnesses owner; rotate-replicas 01",
    ),
    (
        2300639,
        "backup a; destroy-witnesses@37; revoke-releaser; set-witnesses 1; restore a gate shard-0 owner",
    ),
    (
        2300831,
        "backup b0; rotate-auditor; backup b1; restore b0 witnesses shard-0 owner gate; rotate-owner; "
        "restore b1 gate witnesses shard-0",
    ),
    (2301463, "backup a; close; down witnesses; restore a owner; rotate-replicas 012; close"),
    (2401484, "rotate-auditor; restore empty gate witnesses shard-0; destroy-witnesses@51; recover"),
    (
        2401831,
        "backup b0; rotate-auditor; backup b1; restore b0 witnesses shard-0 owner gate; rotate-owner; "
        "destroy-witnesses; restore b1 gate",
    ),
    (
        2403517,
        "backup b0; down shard-0 123; release 0; revoke-releaser; backup b2; restore b0 gate; up shard-0; "
        "wait 1; interrupt@90; recover; pause@20; revoke-releaser; restore b2 gate",
    ),
    (
        2405203,
        "backup b0; rotate-owner; propose shard-1; down witnesses 123; accept; backup b1; restore b0 "
        "witnesses shard-0 owner gate; rotate-auditor; restore b1 witnesses; restore empty gate",
    ),
    (
        2408011,
        "backup a; rotate-auditor; backup b1; restore a gate owner shard-0 witnesses; rotate-replicas 012; "
        "restore b1 gate",
    ),
    (
        2300639,
        "deploy delete-retired-keys; backup a; destroy-witnesses@37; revoke-releaser; set-witnesses 1; "
        "revoke-owner; down witnesses; restore a gate; restore a gate shard-0 model-log owner; up "
        "witnesses; wait 1; rotate-replicas 01; recover-model; recover",
    ),
    (30407, "restore empty gate witnesses shard-0; set-witnesses 0"),
    (
        30575,
        "deploy format-1; backup b0; rotate-owner; down shard-0; rotate-owner; up shard-0; recover; down "
        "shard-0; restore b0 gate witnesses owner; pause",
    ),
    (
        2501243,
        "backup a; rotate-auditor; propose shard-1; accept; backup b2; restore a gate owner shard-0 "
        "witnesses; rotate-replicas 012; restore b2 gate",
    ),
    (
        66000376,
        "propose shard-1; accept; backup b3; rotate-replicas 12; merge; "
        "restore b3 gate witnesses shard-0 shard-1 owner",
    ),
    (
        33000097,
        "backup b0; budget 1 quarter; backup b2; restore b0 gate shard-0 owner; recover; restore b2 gate",
    ),
    (
        66100660,
        "propose shard-1; down witnesses; release 1; backup b1; up witnesses; wait 1; down witnesses 12; "
        "accept; restore b1 gate",
    ),
    (66101185, "deploy delete-retired-keys; backup b2; rotate-log; restore b2 gate"),
    (
        77000732,
        "backup b0; backup b1; resume; restore b0 gate witnesses; down shard-0; recover; restore b1 owner",
    ),
]
