package dev.pmesh.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns a member's id into the 64 bits that stand for it in labels and choices. An integer that is
 * not negative is its own key. One that is <i>padded</i>, as {@code 007} or {@code +7.0}, has a key
 * that holds both the number and the padding. Any other id has the start of its SHA-256, with the
 * top bit set.
 */
public final class Members {
  /** How many {@linkplain #part parts} there are. */
  public static final int PARTS = 256;

  private static final int MAX_LENGTH = 1024;
  private static final String LARGEST = String.valueOf(Long.MAX_VALUE);
  private static final int UUID_DIGITS = 32;
  private static final int UUID_LENGTH = 36;
  private static final Pattern INTEGER = Pattern.compile("([-+]?\\d{1,31})(\\.0{1,31})?");
  private static final Pattern ANY_WIDTH = Pattern.compile("([-+]?)0*(\\d{1,19})(?:\\.0+)?");
  private static final Pattern DIGITS = Pattern.compile("[1-9]\\d*|0\\b");

  private static final Pattern PADDED =
      Pattern.compile("(\\+?)(0{0,20})(0|[1-9]\\d{0,14})(?:\\.(00?))?");

  /** A padded number's key is these seven bits, seven for the padding, and the number. */
  private static final long PADDED_MARK = 0x41L << 57;

  private static final int NUMBER_BITS = 50;
  static final int PADDINGS = 128;

  private Members() {}

  /** The same as for the number's decimal text. */
  public static long key(long id) {
    return id >= 0 ? id : hash(String.valueOf(id));
  }

  /** The same for all ways to write a UUID. In any other text, case matters. */
  public static long key(String id) {
    if (isNumber(id)) {
      return Long.parseLong(id);
    }
    if (isFullUuid(id)) {
      return hash(id.toLowerCase(Locale.ROOT));
    }
    Matcher parts = PADDED.matcher(id);
    if (parts.matches() && INTEGER.matcher(id).matches()) {
      int decimals = parts.end(4) - parts.start(4);
      int padding = parts.group(2).length() * 6 + decimals * 2 + parts.group(1).length();
      return padded(Long.parseLong(parts.group(3)), padding);
    }
    String plain = plain(id);
    return isNumber(plain) ? Long.parseLong(plain) : hash(plain);
  }

  static long padded(long number, int padding) {
    return PADDED_MARK | ((long) padding << NUMBER_BITS) | number;
  }

  /** The key of the same id without its padding. */
  public static long unpadded(long key) {
    return key >>> 57 == PADDED_MARK >>> 57 ? key & ((1L << NUMBER_BITS) - 1) : key;
  }

  /** The id that a number's key stands for, with its padding. */
  public static String spelling(long key) {
    long number = unpadded(key);
    int padding = number == key ? 0 : (int) (key >>> NUMBER_BITS) % PADDINGS;
    return "+".repeat(padding % 2)
        + "0".repeat(padding / 6)
        + number
        + List.of("", ".0", ".00").get(padding % 6 / 2);
  }

  /** An integer or a UUID as PostgreSQL prints it. Any other text stays as it is. */
  public static String plain(String id) {
    if (isUuid(id)) {
      StringBuilder uuid = new StringBuilder(id.toLowerCase(Locale.ROOT));
      for (int hyphen = 8; uuid.length() < UUID_LENGTH; hyphen += 5) {
        uuid.insert(hyphen, '-');
      }
      return uuid.toString();
    }
    Matcher number = INTEGER.matcher(id);
    if (!number.matches()) {
      return id;
    }
    BigInteger value = new BigInteger(number.group(1));
    return value.bitLength() < Long.SIZE ? value.toString() : id;
  }

  /** What an id has around its number, such as {@code 00#} for {@code 007}, or else nothing. */
  static String form(String id) {
    return isNumber(id) || isUuid(id) || plain(id).equals(id)
        ? ""
        : DIGITS.matcher(id).replaceFirst("#");
  }

  /**
   * Whether an id is a number that is padded to 32 digits or more. Its key is a text's or a UUID's,
   * which the plain number's choices would not bind.
   */
  public static boolean isTooWide(String id) {
    Matcher number = id.length() < UUID_DIGITS ? null : ANY_WIDTH.matcher(id);
    return number != null
        && number.matches()
        && !INTEGER.matcher(id).matches()
        && new BigInteger(number.group(1) + number.group(2)).bitLength() < Long.SIZE;
  }

  static boolean isUuid(String id) {
    boolean hyphens = id.length() == UUID_LENGTH;
    if (!hyphens && id.length() != UUID_DIGITS) {
      return false;
    }
    for (int i = 0; i < id.length(); i++) {
      char next = id.charAt(i);
      boolean between = hyphens && i >= 8 && i <= 23 && i % 5 == 3;
      if (between ? next != '-' : !HexFormat.isHexDigit(next)) {
        return false;
      }
    }
    return true;
  }

  /** Whether it is a UUID with its hyphens, which no number can be taken for. */
  static boolean isFullUuid(String id) {
    return id.length() == UUID_LENGTH && isUuid(id);
  }

  /** A choice under such an id, for one hash. */
  static Choice ofFullUuid(String id, Choice.Action action, String purpose) {
    ByteBuffer hash = sha256(id.toLowerCase(Locale.ROOT).getBytes(UTF_8));
    long key = hash.getLong() | Long.MIN_VALUE;
    return new Choice(key, action, purpose, (hash.getLong() ^ key) | 1);
  }

  /** Which of 256 parts of all members has a key. A change of one part copies no other. */
  public static int part(long key) {
    return MemberSet.place(key) / (MemberSet.PLACES / PARTS);
  }

  /**
   * Whether a text can be an id. Binary data, JSON and text between spaces cannot: taken for an id,
   * they would match no member's choice. Nor can a padded number that has no key of its own.
   */
  public static boolean isId(String text) {
    if (text.isEmpty() || text.length() > MAX_LENGTH || "\"{[".indexOf(text.charAt(0)) >= 0) {
      return false;
    }
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (Character.isISOControl(next) || next == '\uFFFD' || next == '\uFEFF') {
        return false;
      }
    }
    return text.strip().length() == text.length()
        && (form(text).isEmpty() || PADDED.matcher(text).matches());
  }

  /**
   * The key of an id that a person gave.
   *
   * @throws IllegalArgumentException unless it {@link #isId}
   */
  public static long checkedKey(String id) {
    if (!isId(id)) {
      throw new IllegalArgumentException(
          "a member's id has 1 to 1,024 characters, no control character, no space at either end,"
              + " and no quote or bracket at its start; a padded number is not negative, and has at most"
              + " 15 digits, 20 zeros before them and 2 after its point");
    }
    return key(id);
  }

  /**
   * The key under which an id withdraws or is erased. A padded number that has none of its own
   * takes the plain one's.
   *
   * @throws IllegalArgumentException for any other text that is no id
   */
  public static long refusalKey(String id) {
    return checkedKey(isId(id) ? id : plain(id));
  }

  static boolean isNumber(String id) {
    int length = id.length();
    if (length == 0 || length > LARGEST.length() || (length > 1 && id.charAt(0) == '0')) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (id.charAt(i) < '0' || id.charAt(i) > '9') {
        return false;
      }
    }
    return length < LARGEST.length() || id.compareTo(LARGEST) <= 0;
  }

  private static long hash(String id) {
    return digest(id.getBytes(UTF_8)) | Long.MIN_VALUE;
  }

  /** More bits of an id's hash, never 0. Each padding of a number has a check of its own. */
  static long check(String id) {
    long key = key(isId(id) ? id : plain(id));
    return (sha256(plain(id).getBytes(UTF_8)).getLong(Long.BYTES) ^ key) | 1;
  }

  /** The first 64 bits of the SHA-256. */
  static long digest(byte[] bytes) {
    return sha256(bytes).getLong();
  }

  private static ByteBuffer sha256(byte[] bytes) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}
