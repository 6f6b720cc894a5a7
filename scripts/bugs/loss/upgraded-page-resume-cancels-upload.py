#!/usr/bin/env python3
# No faults. On da7122e's page a send is stopped, and its title is edited, which keeps the upload there. It goes on, and is stopped for the upgrade.
# On the new page, Resume on that row cancels the half-done upload with no question, and sends everything again (G1: half-done sends open as they are; U23).
# Right: it resumes the same delivery, as it does if the edit changed only the term (CONTROL=1).
import json, os, shutil, subprocess as sp, sys, tempfile, time, urllib.request, atexit
NEW, B, W, CONTROL = os.environ['BATON'], os.environ['BATON_DA7122E'], tempfile.mkdtemp(), os.environ.get('CONTROL') == '1'
def bad(why): print('setup failed:', why); sys.exit(2)
def home(who): return dict(os.environ, BATON_HOME=f'{W}/net/users/{who}')
def cli(who, *args): return sp.run([B, *args], env=home(who), capture_output=True, text=True)
started = []
@atexit.register
def end():
    for p in started: p.kill()
    sp.run([B, 'dev', 'down', '--dir', W + '/net'], capture_output=True); shutil.rmtree(W, ignore_errors=True)
if sp.run([B, 'dev', 'up', '--dir', W + '/net', '--relays', '4', '--users', 'alice,bob,carol,dave'], capture_output=True).returncode: bad('no network')
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
class Page:
    def __init__(s, who):
        s.ui = sp.Popen([B, 'ui', '--json'], env=home(who), stdout=sp.PIPE, stderr=sp.DEVNULL, text=True); started.append(s.ui)
        s.base, key = json.loads(s.ui.stdout.readline())['url'].split('#key='); s.token = ''
        s.token = s.api('session', {'key': key})['token']
    def api(s, path, body=None):
        data = None if body is None else json.dumps(body).encode()
        try: return json.load(opener.open(urllib.request.Request(s.base + 'api/' + path, data, {'Authorization': 'Bearer ' + s.token}), timeout=30))
        except urllib.error.HTTPError as e: return json.load(e)
    def rows(s): return s.api('transfers')['transfers']
    def until(s, number, good):
        for _ in range(3000):
            row = next((t for t in s.rows() if t['number'] == number), None)
            if row is None or good(row): return row
            time.sleep(.02)
        bad(row)
    def over(s, number): return s.until(number, lambda t: t['state'] not in ('running', 'queued'))
    def stop(s, number): s.api(f'transfers/{number}/stop', {}); return s.over(number)
p = Page('alice'); open(W + '/master', 'wb').write(os.urandom(24000000))
form = {'places': [{'text': W + '/master'}], 'keep': 86400, 'copies': 3, 'title': 'Reel 1', 'to': {'people': ['bob']}, 'limit': '8Mbit'}
number = p.api('send', form)['number']; p.until(number, lambda t: t.get('delivery')); time.sleep(5); first = p.stop(number)
number = p.api('send', dict(form, replaces=first['number'], **({'keep': 172800} if CONTROL else {'title': 'Reel One'})))['number']
time.sleep(6); edited = p.stop(number)
if edited['state'] != 'stopped' or edited['delivery'] != first['delivery']: bad(edited)
p.ui.terminate(); p.ui.wait(); cli('alice', 'dev', 'down', '--dir', W + '/net'); B = NEW
if cli('alice', 'dev', 'up', '--dir', W + '/net').returncode: bad('the upgrade')
p = Page('alice'); p.api(f'transfers/{number}/limit', {'limit': ''}); p.api(f'transfers/{number}/resume', {}); row = p.over(number)
standing = p.api('deliveries/' + first['delivery'])['standing']
print(f'Resume is {row["state"]}, with the warnings {row.get("warnings")}; the upload is {standing}')
sys.exit(0 if row['state'] == 'done' and row['delivery'] == first['delivery'] else 1)
