// cargo run --example pay_once -- GENESIS WALLET RECEIVER AMOUNT REFERENCE NODE...

use std::path::Path;

use keyturn_chain::{Action, Height};
use keyturn_client::{Client, Light, Paid, Payment, Payments, ReferenceText, Wallet};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [genesis, wallet, receiver, amount, reference, nodes @ ..] = &arguments[..] else {
        return Err("expected GENESIS WALLET RECEIVER AMOUNT REFERENCE NODE...".into());
    };
    let genesis = serde_json::from_str(&std::fs::read_to_string(genesis)?)?;
    let light = Light::new(genesis, None, nodes)?;
    let wallet = Wallet::open(Path::new(wallet))?;
    let payer = wallet.payer(&light).await?;

    let payment = Payment {
        reference: reference.parse::<ReferenceText>()?.reference(),
        action: Action::Pay { receiver: receiver.parse()?, amount: amount.parse()? },
    };
    let search = wallet.search(Height::GENESIS);
    let payments = Payments { list: &[payment], former: &[], search: Some(&search) };
    match Client::start_briefly(light).pay_all(&payer, payments, |_, _| ()).await?.remove(0) {
        Paid::Now(record) => println!("{:?} in block {}", record.outcome, record.height),
        Paid::Before(record) => {
            println!("{:?} earlier, in block {}", record.outcome, record.height)
        }
        Paid::Conflict(other) => return Err(format!("{} has this reference", other.id).into()),
        Paid::Refused(error) => return Err(error.into()),
    }
    Ok(())
}
