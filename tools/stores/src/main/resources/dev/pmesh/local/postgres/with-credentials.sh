#!/bin/sh
# with-credentials.sh FROM TO SERVER...
# Becomes the server. For as long as that runs, credentials that are replaced in the folder FROM are
# copied to the folder TO and loaded, since PostgreSQL reads them only when it is told to.
from=$1 to=$2 server=$$
shift 2

digest() { cat "$1/ca.pem" "$1/cert.pem" "$1/key.pem" | cksum; }

# Another process may get the server's number, but not its folder in /proc.
runs() { kill -0 "$server" && { [ "$PWD" = / ] || [ -e stat ]; }; }

follow() {
  { cd "/proc/$server" || cd /; } && umask 077 || exit
  loaded=$(digest "$to") seen=
  while sleep 0.5 && runs; do
    before=$seen seen=$(digest "$from")
    # A certificate and its key are replaced one after the other, so wait until both stand still.
    if [ "$seen" != "$loaded" ] && [ "$seen" = "$before" ]; then
      for file in ca.pem cert.pem key.pem; do
        cp "$from/$file" "$to/$file.new" && mv "$to/$file.new" "$to/$file"
      done
      loaded=$(digest "$to")
      kill -HUP "$server"
    fi
  done
}

# In two steps, because the server takes the end of any child of its own for a crash.
(follow </dev/null >/dev/null 2>&1 &)
exec "$@"
