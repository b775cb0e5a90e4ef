package dev.pmesh.promisecheck.run;

import dev.pmesh.pki.Authority;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.util.List;

/** Gives each process of this machine a new key and certificate in place, again and again. */
record Renewals(Machine machine) {
  private static final long GAP = 20 * Event.SECOND;

  void keepRenewing(long start, long end) throws InterruptedException {
    for (long next = start + GAP; next < end; next += GAP) {
      if (next > Event.now()) {
        Chores.sleepUntil(next);
        renew(Role.CONTROL, machine.layout.control());
        renew(Role.STORE, machine.layout.brokers());
        renew(Role.STORE, Layout.DATABASES);
        renew(Role.SERVICE, Layout.CLIENTS);
      }
    }
  }

  private void renew(Role role, List<String> names) {
    Authority authority = Authority.open(machine.folder.authorityDir());
    String host = machine.options.hosts.get(machine.options.host);
    for (String name : names.stream().filter(machine.layout::isHere).toList()) {
      Identity identity = new Identity(role, name);
      authority.issue(identity, machine.folder.credentials(identity).dir(), host);
      machine.recorder.note(Kind.RENEWED, name, Event.now(), "");
    }
  }
}
