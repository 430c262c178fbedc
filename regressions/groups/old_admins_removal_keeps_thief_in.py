"""A member signs a device out, and an admin on 0.5.0 then removes somebody else. Another member's post must not reach that
device (N2640).

--control: the admin changes nothing.
"""

from old_admin import check

check(removes=True)
