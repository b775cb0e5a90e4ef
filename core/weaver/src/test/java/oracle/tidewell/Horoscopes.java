package oracle.tidewell;

/** An application whose package begins as that of a database's driver does. */
public final class Horoscopes {
  public String faith = "";
}
