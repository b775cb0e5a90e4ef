package dev.pmesh.http;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.spec.NamedParameterSpec;
import java.security.spec.XECPrivateKeySpec;
import java.security.spec.XECPublicKeySpec;
import javax.crypto.KeyAgreement;

/** The public half of a secret key, by X25519. It locks what only that key opens. */
final class Padlock {
  static final int BYTES = 32;
  private static final NamedParameterSpec CURVE = NamedParameterSpec.X25519;
  private static final BigInteger BASE_POINT = BigInteger.valueOf(9);

  private Padlock() {}

  static byte[] of(byte[] secret) {
    try {
      return multiply(secret, BASE_POINT);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM has no X25519", e);
    }
  }

  /** A key that the other's secret and this one's padlock give too. */
  static byte[] sharedKey(byte[] secret, byte[] othersPadlock) throws GeneralSecurityException {
    byte[] bigEndian = othersPadlock.clone();
    Bytes.reverse(bigEndian);
    return Hashing.sha256().hashBytes(multiply(secret, new BigInteger(1, bigEndian))).asBytes();
  }

  private static byte[] multiply(byte[] secret, BigInteger point) throws GeneralSecurityException {
    byte[] scalar = Hashing.sha256().hashBytes(secret).asBytes();
    KeyFactory keys = KeyFactory.getInstance(CURVE.getName());
    KeyAgreement agreement = KeyAgreement.getInstance(CURVE.getName());
    agreement.init(keys.generatePrivate(new XECPrivateKeySpec(CURVE, scalar)));
    agreement.doPhase(keys.generatePublic(new XECPublicKeySpec(CURVE, point)), true);
    return agreement.generateSecret();
  }
}
