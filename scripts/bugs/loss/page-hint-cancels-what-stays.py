#!/usr/bin/env python3
# As upgraded-page-resume-cancels-upload. A new form with a third title is refused with: "That one stays as it is. Under Edit, match it to go on with it, or tick Make a new delivery to send this one too."
# The user takes the second advice, and the half-done upload that was to stay is cancelled. Right: it stays, as it does where the old row was not retitled (CONTROL=1).
from prelude import *
OLD = os.environ['BATON_DA7122E']
up('--relays', '4', '--users', 'alice,bob,carol,dave', program=OLD)
p = Page('alice', OLD); open(work + '/master', 'wb').write(os.urandom(24000000))
form = {'places': [{'text': work + '/master'}], 'keep': 86400, 'copies': 3, 'title': 'Reel 1', 'to': {'people': ['bob']}, 'limit': '8Mbit'}
number = p.api('send', form)['number']; p.until(number, lambda t: t.get('delivery') and t.get('done')); time.sleep(5); first = p.stop(number)
if not CONTROL:
    number = p.api('send', dict(form, replaces=first['number'], title='Reel One'))['number']; time.sleep(6); edited = p.stop(number)
    if edited['state'] != 'stopped' or edited['delivery'] != first['delivery']: end(2, edited)
p.ui.terminate(); p.ui.wait(); subprocess.run([OLD, 'dev', 'down', '--dir', net], check=True); up()
p = Page('alice'); form.update(title='Reel Two', limit='')
number = p.api('send', form)['number']
row = p.over(number)
if row['state'] != 'failed' or 'stays as it is' not in row['problem'].get('hint', ''): end(2, row)
print(row['problem']['hint']); row = p.over(p.api('send', dict(form, again=True, replaces=number))['number'])
standing = p.api('deliveries/' + first['delivery'])['standing']
print(f'the new one is {row["state"]}, and the one that was to stay is {standing}')
sys.exit(0 if standing == 'uploading' else 1)
