package kestrel.engine.api;

import java.util.ArrayList;
import java.util.List;

/** The effects and news that the driver has not taken yet. */
public final class Outbox {
  private final List<Effect> effects = new ArrayList<>();
  private final List<News> news = new ArrayList<>();

  private Reasons reasons = Reasons.IGNORED;

  public Reasons reasons() {
    return reasons;
  }

  public void explainTo(Reasons listener) {
    reasons = listener;
  }

  public void ask(Effect effect) {
    effects.add(effect);
  }

  public void tell(News item) {
    news.add(item);
  }

  public List<Effect> takeEffects() {
    return drain(effects);
  }

  public List<News> takeNews() {
    return drain(news);
  }

  private static <T> List<T> drain(List<T> items) {
    List<T> taken = List.copyOf(items);
    items.clear();
    return taken;
  }
}
