#!/bin/sh
# with-credentials.sh AUTHORITIES CERTIFICATE KEY TO SERVER...
# Becomes the server. For as long as that runs, those three files, when they are replaced, are
# copied to the folder TO and loaded, since PostgreSQL reads them only when it is told to.
authorities=$1 certificate=$2 key=$3 to=$4 server=$$
shift 4

copied() { cat "$to/ca.pem" "$to/cert.pem" "$to/key.pem" | cksum; }
copy() { cp "$1" "$to/$2.new" && mv -f "$to/$2.new" "$to/$2"; }

# Another process may get the server's number, but not its folder in /proc.
runs() { kill -0 "$server" && { [ "$PWD" = / ] || [ -e stat ]; }; }

follow() {
  { cd "/proc/$server" || cd /; } && umask 077 || exit
  loaded=$(copied) seen=
  while sleep 0.5 && runs; do
    before=$seen seen=$(cat "$authorities" "$certificate" "$key" | cksum)
    # A certificate and its key are replaced one after the other, so wait until both stand still.
    if [ "$seen" != "$loaded" ] && [ "$seen" = "$before" ]; then
      copy "$authorities" ca.pem && copy "$certificate" cert.pem && copy "$key" key.pem
      loaded=$(copied)
      kill -HUP "$server"
    fi
  done
}

# In two steps, because the server takes the end of any child of its own for a crash.
(follow </dev/null >/dev/null 2>&1 &)
exec "$@"
