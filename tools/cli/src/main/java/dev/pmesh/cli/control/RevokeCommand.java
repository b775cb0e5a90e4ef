package dev.pmesh.cli.control;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import dev.pmesh.cli.Output;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.Revocation;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.RevokeProgress;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh control revoke}. */
@Command(
    name = "revoke",
    description = "Shut certificates out for good, and list all that are. Safe to run again.")
public final class RevokeCommand extends AdminCommand {
  record Entry(String serial, String issuer, String admin, String at) {}

  record Result(List<Entry> revoked) {}

  @Parameters(
      paramLabel = "CERTIFICATE",
      description = "A certificate's file, such as a copy of cert.pem.")
  private List<Path> files = List.of();

  @Option(
      names = "--serial",
      paramLabel = "HEX",
      description =
          "A certificate's serial number, as 'pmesh cert' or OpenSSL prints it. It is of --authority, or else of your own.")
  private List<String> serials = List.of();

  @Option(
      names = "--authority",
      paramLabel = "DIR",
      description = "The authority, whose signature databases need (default: a local cluster's).")
  private @Nullable Path authority;

  @Option(
      names = "--without",
      paramLabel = "NODE",
      description = "A control node, broker or database not to wait for, since it is gone.")
  private List<String> excused = List.of();

  @Option(
      names = "--intermediates-listed",
      description =
          "Each intermediate of the authority has signed a list, or it has none. Its first list needs this.")
  private boolean intermediatesListed;

  private String shown = "";

  @Override
  int run(AdminClient admin) throws IOException {
    Optional<Authority> signer = signer();
    Revocations.Builder added = Revocations.newBuilder();
    for (Path file : files) {
      added.addCertificates(read(file));
    }
    for (String serial : serials) {
      Preconditions.checkArgument(
          serial.matches("\\p{XDigit}[:\\p{XDigit}]*"), "%s is no serial number", serial);
      added.addCertificates(
          RevocationLists.entry(
              signer.map(Authority::name).orElseGet(this::ownIssuer),
              new BigInteger(serial.replace(":", ""), 16)));
    }
    Revocations all = RevocationLists.union(admin.directory().getRevoked(), added.build());
    Revocations endorsed = endorsed(all, signer);
    for (String issuer : RevocationLists.outdated(endorsed)) {
      output.note(
          "warning: no database can confirm this until it is run with the --authority "
              + Output.printable(issuer)
              + ", if it may still admit that one's clients");
    }
    if (RevocationLists.outdated(endorsed).isEmpty()
        && endorsed.getListsList().stream()
            .anyMatch(list -> list.getSigner() != 0 && !RevocationLists.isWhole(list, endorsed))) {
      output.note(
          "warning: another key of this authority's name has not signed. If it is still in use, run this with it too, or databases refuse all its certificates.");
    }
    // As soon as it is committed, since the wait for others may fail.
    Supplier<Revocations> inForce = Suppliers.memoize(() -> tellDatabases(admin));
    admin.revoke(
        endorsed,
        Set.copyOf(excused),
        progress -> {
          show(progress);
          var unused = inForce.get();
        });
    List<Entry> revoked =
        inForce.get().getCertificatesList().stream()
            .map(
                one ->
                    new Entry(
                        one.getSerial(),
                        one.getIssuer(),
                        one.getAdmin(),
                        Instant.ofEpochMilli(one.getMillis()).toString()))
            .toList();
    output.result(
        new Result(revoked),
        revoked.isEmpty()
            ? "No certificate is revoked."
            : revoked.stream()
                .map(
                    one ->
                        "%s is shut out: %s revoked it at %s, as a certificate that %s issued."
                            .formatted(one.serial, one.admin, one.at, Output.printable(one.issuer)))
                .collect(Collectors.joining("\n")));
    return OK;
  }

  private Revocations tellDatabases(AdminClient admin) {
    Revocations all = admin.directory().getRevoked();
    if (control.reachesLocal()) {
      new KeeperlessDatabases(control.cluster()).shutOut(all, excused);
    }
    return all;
  }

  private Optional<Authority> signer() {
    if (authority == null) {
      return control.local() ? Optional.of(control.cluster().authority()) : Optional.empty();
    }
    Preconditions.checkArgument(Authority.existsIn(authority), "no authority in %s", authority);
    return Optional.of(Authority.open(authority));
  }

  /** All but the databases can shut a thief out with no signature, so its lack stops nothing. */
  private Revocations endorsed(Revocations all, Optional<Authority> signer) {
    try {
      Authority signing =
          signer.orElseThrow(() -> new IllegalArgumentException("no --authority is given"));
      Preconditions.checkArgument(
          intermediatesListed || !signing.mayLockOutIntermediates(all),
          "this authority's list would lock out the clients of its intermediates. Run 'pmesh control revoke --authority DIR' for each, and then this again with --intermediates-listed");
      return signing.endorse(all);
    } catch (IllegalArgumentException unsigned) {
      output.note("warning: no database can confirm a new revocation, as " + unsigned.getMessage());
      return all;
    }
  }

  private X500Principal ownIssuer() {
    return control.credentials(identity()).certificate().getIssuerX500Principal();
  }

  private static Revocation read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
      Preconditions.checkArgument(
          certificate.getBasicConstraints() < 0,
          "%s is an authority's; remove it from every ca.pem instead",
          file);
      return RevocationLists.entry(certificate);
    } catch (CertificateException e) {
      throw new IllegalArgumentException(file + " holds no certificate", e);
    }
  }

  private void show(RevokeProgress progress) {
    String waiting =
        Stream.concat(
                progress.getFence().getWaitingForList().stream().map(LeaseInfo::getHolder),
                progress.getStoresList().stream())
            .distinct()
            .collect(Collectors.joining(", "));
    if (!waiting.isEmpty() && !waiting.equals(shown)) {
      shown = waiting;
      output.note("Waiting for " + waiting);
    }
  }
}
