#!/usr/bin/env python3
# No faults. On da7122e's page a send is stopped, and its title is edited, which keeps the upload there. It goes on, and is stopped for the upgrade.
# On the new page, Resume on that row cancels the half-done upload with no question, and sends everything again (G1: half-done sends open as they are; U23).
# Right: it resumes the same delivery, as it does if the edit changed only the term (CONTROL=1).
from prelude import *
OLD = os.environ['BATON_DA7122E']
up('--relays', '4', '--users', 'alice,bob,carol,dave', program=OLD)
p = Page('alice', OLD); open(work + '/master', 'wb').write(os.urandom(24000000))
form = {'places': [{'text': work + '/master'}], 'keep': 86400, 'copies': 3, 'title': 'Reel 1', 'to': {'people': ['bob']}, 'limit': '8Mbit'}
number = p.api('send', form)['number']; p.until(number, lambda t: t.get('delivery') and t.get('done')); time.sleep(5); first = p.stop(number)
number = p.api('send', dict(form, replaces=first['number'], **({'keep': 172800} if CONTROL else {'title': 'Reel One'})))['number']
time.sleep(6); edited = p.stop(number)
if edited['state'] != 'stopped' or edited['delivery'] != first['delivery']: end(2, edited)
p.ui.terminate(); p.ui.wait(); subprocess.run([OLD, 'dev', 'down', '--dir', net], check=True); up()
p = Page('alice'); p.api(f'transfers/{number}/limit', {'limit': ''}); p.api(f'transfers/{number}/resume', {}); row = p.over(number)
standing = p.api('deliveries/' + first['delivery'])['standing']
print(f'Resume is {row["state"]}, with the warnings {row.get("warnings")}; the upload is {standing}')
sys.exit(0 if row['state'] == 'done' and row['delivery'] == first['delivery'] else 1)
