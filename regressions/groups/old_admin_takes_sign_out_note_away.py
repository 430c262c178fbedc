"""A member signs a device out. An admin on 0.5.0 then renames the group, which takes the note away and leaves the device in.
Another member's post must not reach that device, and must go once the admin has synced (N2640).

--admin: the post is by another admin.
--control: the admin changes nothing.
"""

import sys

from old_admin import check

check(removes=False, by_admin="--admin" in sys.argv)
